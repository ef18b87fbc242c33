package seeded

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	catalogChangeInterval = 100 * time.Millisecond
	steadyTokenCount      = 4
)

// startCatalogChanges creates and revokes tokens through the initial nodes, so that every other change of the catalog
// has concurrent ones. It does not wait for one call before the next, which a faulty node would delay.
func (s *scenario) startCatalogChanges(seed uint64) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	random := rand.New(rand.NewPCG(seed, 0))
	nodes := slices.Clone(s.Nodes)
	var calls sync.WaitGroup
	calls.Go(func() {
		for index := 0; timer.Wait(ctx, catalogChangeInterval); index++ {
			admin := drawElement(random, nodes...).Admin
			name := fmt.Sprint("steady-", index%steadyTokenCount)
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, operationTimeout)
				defer cancel()
				request := &weirv1.CreateTokenRequest{Name: name, Grants: []*weirv1.Grant{{Right: weirv1.Right_RIGHT_MONITOR}}}
				_, err := admin.CreateToken(ctx, request)
				if weirv1.ExtractError(err).GetCode() == weirv1.ErrorCode_ERROR_CODE_ALREADY_EXISTS {
					_, _ = admin.RevokeToken(ctx, &weirv1.RevokeTokenRequest{Name: name}) // A fault may refuse it.
				}
			})
		}
	})
	return func() {
		cancel()
		calls.Wait()
	}
}
