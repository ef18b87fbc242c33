package admin

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/server/kafka/topicconfig"
)

// checkLeaderZone refuses a zone that no node is in, which is probably misspelled.
func checkLeaderZone(state *catalog.State, settings catalog.Settings) error {
	if settings.LeaderZone.IsEmpty() {
		return nil
	}
	if !slices.ContainsFunc(state.NodeIDs(), func(id ids.NodeID) bool { return settings.PrefersLeaderOn(state.Node(id)) }) {
		return fmt.Errorf("%w: leader_zone=%q is the zone of no node; 'weir node list' shows the zones",
			catalog.ErrInvalidArgument, settings.LeaderZone)
	}
	return state.RequireClusterVersion("leader_zone", ids.ClusterVersion4)
}

// applyDefaultWindow keeps the short window of v0.3.0 while a node may hold all keys in memory.
func applyDefaultWindow(state *catalog.State, settings catalog.Settings) catalog.Settings {
	if state.ClusterVersion() >= ids.ClusterVersion4 {
		settings.IdempotencyWindow = cmp.Or(settings.IdempotencyWindow, sequencer.NewLogKeyWindow)
	}
	return settings
}

func parseSettings(settings *weirv1.LogSettings) (catalog.Settings, error) {
	const maxMilliseconds = uint64(math.MaxInt64 / time.Millisecond)
	if max(settings.GetRetentionMs(), settings.GetIdempotencyWindowMs()) > maxMilliseconds ||
		settings.GetRetentionBytes() > math.MaxInt64 {
		return catalog.Settings{}, fmt.Errorf("%w: retention_ms and idempotency_window_ms must not exceed %d, nor retention_bytes %d",
			catalog.ErrInvalidArgument, maxMilliseconds, int64(math.MaxInt64))
	}
	kafkaConfig, err := parseKafkaConfig(settings.GetKafkaConfig())
	return catalog.Settings{
		KafkaConfig:       kafkaConfig,
		RetentionBytes:    settings.GetRetentionBytes(),
		RetentionAge:      time.Duration(settings.GetRetentionMs()) * time.Millisecond,
		IdempotencyWindow: time.Duration(settings.GetIdempotencyWindowMs()) * time.Millisecond,
		UsesLogAppendTime: settings.GetKafkaLogAppendTime(),
		IsProtected:       settings.GetProtected(),
		LeaderZone:        catalog.InternString(strings.ToLower(settings.GetLeaderZone())),
	}, err
}

func parseKafkaConfig(values map[string]string) (catalog.KafkaConfig, error) {
	normalized := map[string]string{}
	for name, value := range values {
		if value == "" {
			continue
		}
		var err error
		normalized[name], err = topicconfig.Normalize(name, value)
		if err != nil {
			return catalog.KafkaConfig{}, fmt.Errorf("%w: kafka_config: %w", catalog.ErrInvalidArgument, err)
		}
	}
	return catalog.NewKafkaConfig(normalized), nil
}

// restrictKafkaConfig keeps catalog.Settings.KafkaConfig only in partition 0.
func restrictKafkaConfig(log *catalog.Log) {
	if _, index := log.Partition(); index > 0 {
		log.Settings.KafkaConfig = catalog.KafkaConfig{}
	}
}

// mergeSettings returns settings with the values that request sets.
func mergeSettings(settings catalog.Settings, request *weirv1.UpdateLogRequest) (catalog.Settings, error) {
	current := cluster.ConvertSettings(settings)
	kafkaConfig := maps.Collect(settings.KafkaConfig.All())
	maps.Copy(kafkaConfig, request.KafkaConfig)
	return parseSettings(&weirv1.LogSettings{
		KafkaConfig:         kafkaConfig,
		RetentionBytes:      *cmp.Or(request.RetentionBytes, &current.RetentionBytes),
		RetentionMs:         *cmp.Or(request.RetentionMs, &current.RetentionMs),
		IdempotencyWindowMs: *cmp.Or(request.IdempotencyWindowMs, &current.IdempotencyWindowMs),
		KafkaLogAppendTime:  *cmp.Or(request.KafkaLogAppendTime, &current.KafkaLogAppendTime),
		LeaderZone:          *cmp.Or(request.LeaderZone, &current.LeaderZone),
		Protected:           *cmp.Or(request.Protected, &current.Protected),
	})
}

func collectNamedLimits(request *weirv1.UpdateLogRequest) (named sequencer.LimitSet) {
	if request.RetentionBytes != nil {
		named |= sequencer.LimitMaxBytes
	}
	if request.RetentionMs != nil {
		named |= sequencer.LimitMaxAge
	}
	if request.IdempotencyWindowMs != nil {
		named |= sequencer.LimitKeyWindow
	}
	return named
}

// namesSettings reports whether request sets a field of catalog.Settings.
func namesSettings(request *weirv1.UpdateLogRequest) bool {
	return collectNamedLimits(request) != 0 || request.KafkaLogAppendTime != nil || request.LeaderZone != nil ||
		request.Protected != nil || len(request.KafkaConfig) > 0
}

// changeSettings gives log, which is to be committed on state, the settings that request names.
func changeSettings(state *catalog.State, log *catalog.Log, request *weirv1.UpdateLogRequest) (err error) {
	if !namesSettings(request) {
		return nil
	}
	former := log.Settings
	log.Settings, err = mergeSettings(former, request)
	restrictKafkaConfig(log)
	if err == nil && request.LeaderZone != nil {
		err = checkLeaderZone(state, log.Settings)
	}
	if request.IdempotencyWindowMs != nil {
		log.Settings = applyDefaultWindow(state, log.Settings)
	}
	switch version := state.ClusterVersion(); {
	case err != nil:
		return err
	case version < ids.ClusterVersion4 && (log.Settings != former || log.SettingsVersion != 0):
		// Equal values may repeat a change that was not confirmed.
		return fmt.Errorf("%w: the settings of log %q cannot change at cluster version %d; repeat the change after all nodes are upgraded",
			catalog.ErrPrecondition, log.Name, version)
	case version >= ids.ClusterVersion4:
		state.RecordNamedLimits(log, collectNamedLimits(request))
	}
	return nil
}

// describeSettings returns the catalog's settings, with each of the inherited limits raised to that in reported, which may be
// nil. The log does the same in sequencer.Settings.Merge. For any other limit, a replica can only lag behind the catalog.
func describeSettings(settings catalog.Settings, inherited sequencer.LimitSet, reported *weirv1.LogSettings) *weirv1.LogSettings {
	committed, err := parseSettings(reported)
	if reported == nil || err != nil {
		return cluster.ConvertSettings(settings)
	}
	limits := extractLimits(settings).RaiseLimits(extractLimits(committed), inherited)
	if limits.KeyWindow == extractLimits(settings).KeyWindow {
		limits.KeyWindow = settings.IdempotencyWindow // The default stays 0.
	}
	described := convertLimits(limits)
	described.KafkaLogAppendTime = settings.UsesLogAppendTime
	described.KafkaConfig = settings.KafkaConfig.ToMap()
	described.LeaderZone = settings.LeaderZone.String()
	described.Protected = settings.IsProtected
	return described
}

func extractLimits(settings catalog.Settings) sequencer.Settings {
	return sequencer.Settings{
		Retention: sequencer.Retention{MaxBytes: settings.RetentionBytes, MaxAge: settings.RetentionAge},
		KeyWindow: cmp.Or(settings.IdempotencyWindow, sequencer.DefaultKeyWindow),
	}
}

func convertLimits(limits sequencer.Settings) *weirv1.LogSettings {
	return cluster.ConvertSettings(catalog.Settings{
		RetentionBytes: limits.Retention.MaxBytes, RetentionAge: limits.Retention.MaxAge, IdempotencyWindow: limits.KeyWindow,
	})
}
