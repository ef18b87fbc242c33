package guards

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
)

// listAuditLines returns the events of one kind as "CALLER OPERATION RESULT DETAIL".
func listAuditLines(t *testing.T, n *virtual.Node, kind string) (lines []string) {
	admin := weirv1.NewAdminServiceClient(n.Connect(virtual.OperatorHost)) // n.Admin may predate a power loss.
	page, err := admin.ListAuditEvents(t.Context(), &weirv1.ListAuditEventsRequest{Kinds: []string{kind}})
	require.NoError(t, err)
	require.Empty(t, page.Problems)
	for _, event := range page.Events {
		require.NotEmpty(t, event.Address, "event=%v", event)
		lines = append(lines, strings.TrimSpace(fmt.Sprintln(event.Caller, path.Base(event.Operation), event.Result, event.Detail)))
	}
	return lines
}

func TestRefusalsOfEveryInterfaceAreAudited(t *testing.T) {
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		secret := createToken(t, c, "reader", weirv1.Right_RIGHT_READ)
		require.Empty(t, listAuditLines(t, n, "refusal"))

		_, err := n.Admin.DeleteLog(virtual.WithToken(t.Context(), secret), &weirv1.DeleteLogRequest{Name: logName})
		require.Error(t, err)
		_, err = n.Logs.Read(virtual.WithToken(t.Context(), "weir_WRONG"), &weirv1.ReadRequest{Log: logName})
		require.Error(t, err)
		connectRaw(c, n.Settings.Address, "", largeWindow).sendCall(weirv1.LogService_Tail_FullMethodName, &weirv1.TailRequest{Log: logName})
		_, err = c.NewClient(virtual.ClientHost, client.WithToken(secret)).Append(t.Context(), logName, client.Record{})
		require.ErrorIs(t, err, client.ErrPermissionDenied)
		for _, token := range []string{secret, "weir_WRONG"} {
			request, err := http.NewRequestWithContext(t.Context(), "POST", "http://"+n.Settings.HTTPAddress+"/v1/logs/"+logName+"/records",
				strings.NewReader(`{"records": [{}]}`))
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+token)
			response, err := c.NewHTTPClient(virtual.ClientHost).Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
		}
		connectKafka(t, c, n, "weir_WRONG")
		kafka := connectKafka(t, c, n, secret)
		kafka.sendRequest(&kmsg.DeleteTopicsRequest{Version: 1, TopicNames: []string{logName}, TimeoutMillis: 10_000}, 1)
		kafka.sendRequest(&kmsg.FindCoordinatorRequest{Version: 4, CoordinatorKeys: []string{"ledger"}}, 1)
		kafka.sendRequest(&kmsg.ProduceRequest{Version: 7, Topics: []kmsg.ProduceRequestTopic{
			{Topic: logName, Partitions: []kmsg.ProduceRequestTopicPartition{{}}},
		}}, 1)
		time.Sleep(2 * time.Second)
		n.LosePower()
		n.Start()
		c.WaitUntilHealthy()

		require.ElementsMatch(t, []string{
			"token:reader DeleteLog PermissionDenied",
			"anonymous Read Unauthenticated",
			"anonymous Tail Unauthenticated",
			"token:reader AppendStream PermissionDenied payments",
			"token:reader Append PermissionDenied",
			"anonymous HTTP POST Unauthenticated /v1/logs/payments/records",
			"anonymous Kafka SASLAuthenticate Unauthenticated",
			"token:reader Kafka DeleteTopics PermissionDenied payments",
			"token:reader Kafka Produce PermissionDenied payments",
		}, listAuditLines(t, n, "refusal"))
	})
}

func TestAnyNodeListsTheRewindsAndDeletionsOfTheCluster(t *testing.T) {
	virtual.Run(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, logName, "obsolete")
		leader := c.FindLeader(logName)
		followers := c.ListOthers(leader)
		_, err := c.Client.Append(t.Context(), logName, make([]client.Record, 10)...)
		require.NoError(t, err)
		ctx := virtual.WithToken(t.Context(), createToken(t, c, "alice", weirv1.Right_RIGHT_ADMIN))
		for _, offset := range []uint64{5, 5, 8, 3} {
			_, err = weirv1.SendCursorUpdate(0, func(token *uint64) (*weirv1.SetCursorResponse, error) {
				return followers[0].Logs.SetCursor(ctx, &weirv1.SetCursorRequest{Log: logName, Name: "ledger", Offset: offset, FencingToken: token})
			})
			require.NoError(t, err)
		}
		c.WaitUntil("a Kafka commit has succeeded", func(ctx context.Context) error {
			return commitKafkaOffset(ctx, c.NewKafkaClient(virtual.ClientHost), "ledger", 1)
		})
		_, err = leader.Logs.DeleteCursor(ctx, &weirv1.DeleteCursorRequest{Log: logName, Name: "ledger"})
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		_, err = followers[1].Admin.DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: "obsolete"})
		require.NoError(t, err)
		for _, n := range c.Nodes {
			n.LosePower()
			n.Start()
		}
		c.WaitUntilHealthy()

		for _, n := range c.Nodes {
			require.Equal(t, []string{
				`token:alice DeleteCursor OK cursor "ledger" of log "payments" at offset 1`,
				`token:admin SetCursor OK cursor "ledger" of log "payments" at offset 3 moves back to 1`,
				`token:alice SetCursor OK cursor "ledger" of log "payments" at offset 8 moves back to 3`,
			}, listAuditLines(t, n, "cursor"))
			require.Equal(t, []string{`token:alice DeleteLog OK {"name":"obsolete"}`}, listAuditLines(t, n, "destructive"))
		}
		followers[1].Kill()
		page, err := weirv1.NewAdminServiceClient(leader.Connect(virtual.OperatorHost)).ListAuditEvents(t.Context(), &weirv1.ListAuditEventsRequest{})
		require.NoError(t, err)
		require.Contains(t, strings.Join(page.Problems, "\n"), followers[1].Name+" did not answer")
	})
}

func commitKafkaOffset(ctx context.Context, kafka *kgo.Client, group string, offset int64) error {
	request := kmsg.NewPtrOffsetCommitRequest()
	request.Group = group
	partition := kmsg.NewOffsetCommitRequestTopicPartition()
	partition.Offset = offset
	request.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: logName, Partitions: []kmsg.OffsetCommitRequestTopicPartition{partition}}}
	response, err := request.RequestWith(ctx, kafka)
	if err != nil {
		return err
	}
	return kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
}

func TestOnlyAClusterAdminRemovesAProtection(t *testing.T) {
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		token, err := c.Admin().CreateToken(t.Context(), &weirv1.CreateTokenRequest{
			Name: "team", Grants: []*weirv1.Grant{{Right: weirv1.Right_RIGHT_ADMIN, LogPrefix: logName}},
		})
		require.NoError(t, err)
		ctx := virtual.WithToken(t.Context(), token.Secret)
		_, err = n.Admin.UpdateLog(ctx, &weirv1.UpdateLogRequest{Name: logName, Protected: new(true)})
		require.NoError(t, err)
		removal := &weirv1.UpdateLogRequest{Name: logName, Protected: new(false)}
		_, err = n.Admin.UpdateLog(ctx, removal)
		require.ErrorContains(t, err, "lacks the admin right on the whole cluster")
		deletion := kmsg.NewPtrDeleteTopicsRequest()
		deletion.Topics = []kmsg.DeleteTopicsRequestTopic{{Topic: new(logName)}}
		deletion.TopicNames = []string{logName}
		response, err := deletion.RequestWith(t.Context(), c.NewKafkaClient(virtual.ClientHost))
		require.NoError(t, err)
		require.Equal(t, kerr.PolicyViolation.Code, response.Topics[0].ErrorCode)
		_, err = n.Admin.UpdateLog(t.Context(), removal)
		require.NoError(t, err)
		require.Equal(t, `token:admin UpdateLog OK {"name":"payments","protected":false}`, listAuditLines(t, n, "destructive")[0])
	})
}

// Kafka Streams trims each partition of its repartition topics twice a minute.
func TestTrimsDisplaceNoDeletionFromTheAuditLog(t *testing.T) {
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		c.CreateLogs(1, "obsolete")
		_, err := n.Admin.DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "obsolete"})
		require.NoError(t, err)
		_, err = n.Logs.Append(t.Context(), newAppend(1))
		require.NoError(t, err)
		_, err = n.Admin.TrimLog(t.Context(), &weirv1.TrimLogRequest{Name: logName, BeforeOffset: 1})
		require.NoError(t, err)
		n.LosePower()
		n.Start()
		c.WaitUntilHealthy()
		require.Equal(t, []string{`token:admin DeleteLog OK {"name":"obsolete"}`}, listAuditLines(t, n, "destructive"))
		require.Equal(t, []string{`token:admin TrimLog OK {"name":"payments","before_offset":1}`}, listAuditLines(t, n, "trim"))
	})
}

func TestSecretsInARequestStayOutOfTheAuditLog(t *testing.T) {
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		secret := createToken(t, c, "reader", weirv1.Right_RIGHT_READ)
		_, err := n.Admin.RevokeToken(t.Context(), &weirv1.RevokeTokenRequest{Name: secret})
		require.ErrorContains(t, err, secret)
		_, err = n.Admin.Restore(t.Context(), &weirv1.RestoreRequest{ObjectStore: "s3://id:pass/word@bucket/prefix", Confirm: true})
		require.Error(t, err)
		page, err := n.Admin.ListAuditEvents(t.Context(), &weirv1.ListAuditEventsRequest{})
		require.NoError(t, err)
		require.NotContains(t, page.String(), secret)
		require.NotContains(t, page.String(), "pass/word")
		require.Contains(t, page.Events[0].Detail, "s3://***@bucket/prefix")
		require.JSONEq(t, `{"name":"weir_***"}`, page.Events[1].Detail)
	})
}
