# A drain evicts a voter only while all the others are ready.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: peerlog-voters
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: peerlog, app.kubernetes.io/component: voter}
---
# The HTTP listener has no authentication, so only the namespace "monitoring" may reach it.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: peerlog
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/name: peerlog}
  ingress:
    - ports: [{port: 7100}]
    - ports: [{port: 7180}]
      from:
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: monitoring}
