# From the repository root, which must be a Git checkout for `version` to name the commit:
#   docker build --file deploy/Dockerfile --tag chunksched .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN deploy/build-release /dist && mkdir /data /skeleton && mkdir -m 1777 /skeleton/tmp

FROM scratch
ARG TARGETARCH
# The public roots verify S3 and HTTPS origins.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /dist/chunksched-linux-$TARGETARCH /usr/local/bin/chunksched
# chunk put buffers standard input in /tmp. COPY keeps the mode of a subdirectory only.
COPY --from=build /skeleton /
COPY --from=build --chown=65532:65532 /data /data
USER 65532:65532
ENV CHUNKSCHED_DATA_DIR=/data CHUNKSCHED_LOG_FORMAT=json
VOLUME /data
ENTRYPOINT ["/usr/local/bin/chunksched"]
