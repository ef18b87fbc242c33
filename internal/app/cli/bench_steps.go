package cli

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/saltmarsh/weir/internal/app/loadgen"
)

// stepsFlag is a pflag.Value for a comma-separated list of RATE:DURATION.
type stepsFlag []loadgen.Step

func (f *stepsFlag) Set(text string) error {
	for field := range strings.SplitSeq(text, ",") {
		rateText, durationText, _ := strings.Cut(strings.TrimSpace(field), ":")
		rate, rateErr := strconv.Atoi(rateText)
		duration, durationErr := time.ParseDuration(durationText)
		if rateErr != nil || durationErr != nil {
			return fmt.Errorf("step %q is not RATE:DURATION, such as 40000:10s", field)
		}
		*f = append(*f, loadgen.Step{Rate: rate, Duration: duration})
	}
	return nil
}

func (f *stepsFlag) String() string {
	fields := make([]string, len(*f))
	for index, step := range *f {
		fields[index] = fmt.Sprintf("%d:%v", step.Rate, step.Duration)
	}
	return strings.Join(fields, ",")
}

func (*stepsFlag) Type() string { return "RATE:DURATION,..." }
