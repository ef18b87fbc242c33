version: v2
inputs:
  - directory: api
plugins:
  - local: protoc-gen-go
    out: api
    opt: paths=source_relative
  - local: protoc-gen-go-grpc
    out: api
    opt: paths=source_relative
  - local: protoc-gen-go-vtproto
    out: api
    opt: [paths=source_relative, features=marshal+unmarshal+unmarshal_unsafe+size]
  - local: protoc-gen-grpc-gateway
    out: api
    opt: paths=source_relative
