package kafka

import (
	"reflect"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/server/audit"
)

// refusalCodes has the Kafka error codes that belong to audit.KindRefusal.
var refusalCodes = map[int16]weirv1.ErrorCode{
	kerr.SaslAuthenticationFailed.Code:   weirv1.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
	kerr.UnsupportedSaslMechanism.Code:   weirv1.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
	kerr.TopicAuthorizationFailed.Code:   weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
	kerr.GroupAuthorizationFailed.Code:   weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
	kerr.ClusterAuthorizationFailed.Code: weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
}

func (s *session) describeOrigin() audit.Origin {
	return audit.Origin{Caller: s.caller.Describe(), Address: s.clientAddress.String()}
}

// recordRefusal does nothing unless err refuses the connection's credential or right.
func (c *connection) recordRefusal(key kmsg.Key, subject string, err error) {
	if audit.IsRefusal(err) {
		event := audit.Event{Origin: c.session.describeOrigin(), Operation: "Kafka " + key.Name(), Detail: subject}
		c.server.config.Gateway.Audit.Record(audit.KindRefusal, event, err)
	}
}

// auditResponse records the first refusal in response. A handler also tests rights in order to filter its results, so
// only the response tells what it has refused.
func (c *connection) auditResponse(response kmsg.Response) {
	if c.server.config.Gateway.Guard == nil {
		return
	}
	if code, subject := findRefusal(reflect.ValueOf(response).Elem()); code != 0 {
		refusal := weirv1.Errorf(refusalCodes[code], "%s", kerr.TypedErrorForCode(code).Message)
		c.recordRefusal(kmsg.Key(response.Key()), subject, refusal)
	}
}

// findRefusal returns the first of refusalCodes in message, a struct of kmsg, or 0. subject is its topic or group.
func findRefusal(message reflect.Value) (code int16, subject string) {
	layout := getLayout(message.Type())
	if layout.errorCode >= 0 {
		if own := int16(message.Field(layout.errorCode).Int()); own != 0 && refusalCodes[own] != 0 {
			code = own
		}
	}
	for _, field := range layout.lists {
		list := message.Field(field)
		for index := 0; index < list.Len() && code == 0; index++ {
			code, subject = findRefusal(list.Index(index))
		}
	}
	if code != 0 && subject == "" && layout.subject >= 0 {
		if name := reflect.Indirect(message.Field(layout.subject)); name.Kind() == reflect.String {
			subject = name.String()
		}
	}
	return code, subject
}

// messageLayout has indexes of the fields of a struct of kmsg, or -1 for an absent one.
type messageLayout struct {
	errorCode, subject int
	// lists are the slices of structs that can contain an error code.
	lists []int
}

// layouts maps a reflect.Type to its *messageLayout.
var layouts sync.Map

func getLayout(messageType reflect.Type) *messageLayout {
	if cached, isCached := layouts.Load(messageType); isCached {
		return cached.(*messageLayout)
	}
	layout := &messageLayout{errorCode: -1, subject: -1}
	for index := range messageType.NumField() {
		switch field := messageType.Field(index); {
		case field.Name == "ErrorCode":
			layout.errorCode = index
		case field.Name == "Topic" || field.Name == "Group" || field.Name == "ResourceName" || field.Name == "Key":
			layout.subject = index
		case field.Type.Kind() == reflect.Slice && field.Type.Elem().Kind() == reflect.Struct:
			if element := getLayout(field.Type.Elem()); element.errorCode >= 0 || len(element.lists) > 0 {
				layout.lists = append(layout.lists, index)
			}
		}
	}
	layouts.Store(messageType, layout)
	return layout
}
