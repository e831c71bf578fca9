# From the repository's root: docker build --file containers/Dockerfile --tag peerlog .
FROM golang:1.26 AS build
WORKDIR /source
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -buildvcs=false -o /peerlog ./cmd/peerlog

# The init container of member.yaml needs a shell and install.
FROM debian:12-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /peerlog /usr/local/bin/peerlog
USER 7100:7100
ENTRYPOINT ["peerlog"]
