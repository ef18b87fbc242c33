package raft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func listSampleMessages() []Message {
	configuration := AppendConfiguration(nil, Configuration{
		Voters: toIDs(1, 2), OutgoingVoters: toIDs(1, 3), Learners: toIDs(3),
	})
	return []Message{
		{Type: MessageAppend, Flags: FlagUseReserve, Log: 2, From: toID(1), To: toID(2), Term: 4, Index: 1, LogTerm: 1, Commit: 2, Sequence: 5,
			RecoveryIndex: 9, Entries: []Entry{
				{Index: 2, Term: 3, Kind: EntryClient, Size: 3, Data: []byte("abc")},
				{Index: 3, Term: 4, Kind: EntryNoop},
				{Index: 4, Term: 4, Kind: EntryConfig, Size: uint32(len(configuration)), Data: configuration},
			}},
		{Type: MessageAppendResponse, Flags: FlagReject, Log: 2, From: toID(2), To: toID(1), Term: 1, Index: 7, LogTerm: 1, HintIndex: 8,
			HintTerm: 1, Credit: LogSize{1 << 26, 1000}, Status: LocalStatus{
				Applied: 6, Checkpointed: 5, ImportedByte: 1 << 35, Health: 2,
			}},
		{Type: MessagePreVote, Log: 2, From: toID(2), To: toID(1), Term: 1 << 40, Sequence: 1<<64 - 1},
	}
}

func TestMessageCodec(t *testing.T) {
	for _, expected := range listSampleMessages() {
		data := AppendMessage(nil, &expected)
		var actual Message
		for length := range data {
			_, err := DecodeMessage(data[:length], &actual)
			require.ErrorIs(t, err, ErrMalformed, "length=%d", length)
		}
		data = append(data, 0xff)
		actual = Message{}
		rest, err := DecodeMessage(data, &actual)
		require.NoError(t, err)
		require.Equal(t, []byte{0xff}, rest)
		clear(data)
		require.Equal(t, expected, actual)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, message := range listSampleMessages() {
		f.Add(AppendMessage(nil, &message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Message
		if _, err := DecodeMessage(data, &first); err != nil {
			return
		}
		_, err := DecodeMessage(AppendMessage(nil, &first), &second)
		require.NoError(t, err)
		require.Equal(t, first, second)
	})
}

func TestDecodedMessagesKeepTheirOwnEntries(t *testing.T) {
	var data []byte
	var expected []Message
	for round := range 200 {
		for _, message := range listSampleMessages() {
			if len(message.Entries) > 0 {
				message.Entries[0].Data[0] = byte(round)
			}
			data = AppendMessage(data, &message)
			expected = append(expected, message)
		}
	}
	actual, err := DecodeMessages(data, nil)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = DecodeMessages(data[:len(data)-1], nil)
	require.ErrorIs(t, err, ErrMalformed)
}
