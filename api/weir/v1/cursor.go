package weirv1

// SendCursorUpdate calls send, which makes one SetCursor or DeleteCursor call with the given fencing token, until
// that token is current. token is the first to try, and may be 0.
func SendCursorUpdate[Response any](token uint64, send func(token *uint64) (Response, error)) (Response, error) {
	for {
		response, err := send(new(token))
		refusal := ExtractError(err)
		if refusal.GetCode() != ErrorCode_ERROR_CODE_CONDITION_FAILED {
			return response, err
		}
		token = refusal.FencingToken
	}
}
