# One node of any role. envsubst fills in NAME, ROLE, ZONE, IMAGE and STORAGE; see docs/containers.md.
apiVersion: v1
kind: Service
metadata:
  name: ${NAME}
spec:
  selector: {app.kubernetes.io/name: peerlog, app.kubernetes.io/instance: "${NAME}"}
  # Voters must reach each other in order to become ready.
  publishNotReadyAddresses: true
  ports:
    - {name: peers, port: 7100}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: ${NAME}
spec:
  serviceName: ${NAME}
  replicas: 1 # each replica would have the same key
  selector:
    matchLabels: {app.kubernetes.io/name: peerlog, app.kubernetes.io/instance: "${NAME}"}
  template:
    metadata:
      labels:
        app.kubernetes.io/name: peerlog
        app.kubernetes.io/instance: "${NAME}"
        app.kubernetes.io/component: ${ROLE}
    spec:
      nodeSelector: {topology.kubernetes.io/zone: "${ZONE}"}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: peerlog, app.kubernetes.io/component: "${ROLE}"}
      automountServiceAccountToken: false
      enableServiceLinks: false # a Service named peerlog would set PEERLOG_* variables
      terminationGracePeriodSeconds: 15 # a node exits within 10 s of SIGTERM
      initContainers:
        # The node needs a private key file, and must be able to delete its permit.
        - name: install
          image: ${IMAGE}
          command:
            - sh
            - -ec
            - |
              install -d -o 7100 -g 7100 -m 700 /config /marker /volume/data
              install -o 7100 -g 7100 -m 600 -t /config /secrets/*
          securityContext: {runAsUser: 0}
          volumeMounts:
            - {name: secrets, mountPath: /secrets, readOnly: true}
            - {name: config, mountPath: /config}
            - {name: marker, mountPath: /marker}
            - {name: data, mountPath: /volume}
      containers:
        - name: peerlog
          image: ${IMAGE}
          args: [node, --config, /config/node.toml]
          env:
            - {name: PEERLOG_DATA_DIR, value: /volume/data}
            - {name: PEERLOG_MARKER_FILE, value: /marker/marker}
            - {name: PEERLOG_LISTEN_ADDRESS, value: "0.0.0.0:7100"}
            - {name: PEERLOG_HTTP_ADDRESS, value: "0.0.0.0:7180"}
          ports:
            - {name: peers, containerPort: 7100}
            - {name: http, containerPort: 7180}
          readinessProbe: {httpGet: {path: /readyz, port: http}, periodSeconds: 2}
          securityContext:
            runAsUser: 7100
            runAsGroup: 7100
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /config}
            - {name: marker, mountPath: /marker}
            - {name: data, mountPath: /volume}
      volumes:
        - name: secrets
          projected:
            sources:
              - secret: {name: "${NAME}"}
              - secret: {name: "${NAME}-permit", optional: true}
        - name: config
          emptyDir: {medium: Memory}
        # A tmpfs of the host outlives the pod and not a reboot, so a pod's restart is no reboot.
        - name: marker
          hostPath: {path: "/dev/shm/peerlog-${NAME}", type: DirectoryOrCreate}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOncePod]
        resources: {requests: {storage: "${STORAGE}"}}
