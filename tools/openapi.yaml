openapiOptions:
  file:
    - file: weir/v1/admin.proto
      option:
        info:
          title: weir HTTP API
          version: v1
