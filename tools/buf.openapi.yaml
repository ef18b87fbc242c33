version: v2
inputs:
  - directory: api
    paths: [api/weir/v1]
plugins:
  - local: protoc-gen-openapiv2
    out: api/weir/v1
    strategy: all
    opt: [allow_merge=true, merge_file_name=weir, openapi_configuration=tools/openapi.yaml]
