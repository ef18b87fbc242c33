package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func newVerifyCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "verify [LOG...]",
		Short: "Check that the replicas of logs are complete and identical on disk",
		Long: "Succeed only if every log has its full number of voters, each has applied what was committed when the\n" +
			"command began, and their stored data agree, by hashes recomputed from the bytes on disk.",
	}
	return setTimedAction(command, 10*time.Minute, func(ctx context.Context, names []string) error {
		var response *weirv1.VerifyResponse
		err := options.runQuery(func(admin weirv1.AdminServiceClient) (err error) {
			response, err = admin.Verify(ctx, &weirv1.VerifyRequest{Logs: names})
			return err
		})
		if err != nil {
			return err
		}
		err = options.printResult(command, response, func(text *textOutput) {
			failures := response.Failures[:min(len(response.Failures), maxListedItems)]
			for _, failure := range failures {
				text.addLine("%s: %s", failure.Log, failure.Message)
			}
			if len(failures) == 0 {
				text.addLine("verified %d logs: all replicas agree", response.CheckedCount)
			}
		})
		if err != nil {
			return err
		}
		return checkVerification(response)
	})
}

func checkVerification(response *weirv1.VerifyResponse) error {
	if len(response.Failures) == 0 {
		return nil
	}
	first := response.Failures[0]
	return fmt.Errorf("verification of %d logs found %d failures; the first is in %s: %s",
		response.CheckedCount, len(response.Failures), first.Log, first.Message)
}
