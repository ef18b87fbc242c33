# See docs/installation.md.
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /out/weir ./cmd/weir && mkdir /out/data

FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /out/weir /usr/bin/weir
COPY --from=build --chown=65532:65532 /out/data /var/lib/weir
# With these addresses a node refuses to start without --advertise-host, and either --certs-dir or --insecure.
ENV WEIR_DATA_DIR=/var/lib/weir \
    WEIR_ADDRESS=0.0.0.0:7400 \
    WEIR_PEER_ADDRESS=0.0.0.0:7401 \
    WEIR_HTTP_ADDRESS=0.0.0.0:7402
VOLUME /var/lib/weir
EXPOSE 7400 7401 7402
ENTRYPOINT ["/usr/bin/weir"]
CMD ["serve"]
