package storetest

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// Server implements the four S3 requests that objectstore makes. It checks the access key, but not the signature.
type Server struct {
	mutex       sync.Mutex
	objects     map[string][]byte
	modifyTimes map[string]time.Time
}

// NewServer returns a server with an empty Bucket.
func NewServer() *Server {
	return &Server{objects: map[string][]byte{}, modifyTimes: map[string]time.Time{}}
}

// CopyObjects returns the content of each object by its key. The caller must not change the contents.
func (s *Server) CopyObjects() map[string][]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.objects)
}

func (s *Server) getModifyTime(key string) time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.modifyTimes[key]
}

// AgeObjects makes all present objects older by age.
func (s *Server) AgeObjects(age time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, modifyTime := range s.modifyTimes {
		s.modifyTimes[key] = modifyTime.Add(-age)
	}
}

// SetObject replaces an object behind the back of the clients. A nil content deletes it.
func (s *Server) SetObject(key string, content []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.objects[key] = content
	if content == nil {
		delete(s.objects, key)
	}
}

// StartServer starts an in-memory S3 server with an empty Bucket, and returns its loopback endpoint.
func StartServer(t testing.TB) string {
	server := httptest.NewServer(NewServer())
	t.Cleanup(server.Close)
	return server.URL
}

func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	bucket, key, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	switch {
	case err != nil:
		writeError(writer, http.StatusBadRequest, "IncompleteBody")
	case !strings.Contains(request.Header.Get("Authorization"), "Credential="+AccessKey+"/"):
		writeError(writer, http.StatusForbidden, "InvalidAccessKeyId")
	case bucket != Bucket:
		writeError(writer, http.StatusNotFound, "NoSuchBucket")
	case request.Method == http.MethodPut:
		s.putObject(writer, request.Header, key, body)
	case request.Method == http.MethodDelete:
		s.deleteObject(writer, key)
	case key == "":
		s.listObjects(writer, request.URL.Query())
	default:
		s.getObject(writer, request, key)
	}
}

func (s *Server) putObject(writer http.ResponseWriter, header http.Header, key string, body []byte) {
	digest := md5.Sum(body)
	expectedDigest := header.Get("Content-MD5")
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, exists := s.objects[key]
	switch {
	case exists && header.Get("If-None-Match") == "*":
		writeError(writer, http.StatusPreconditionFailed, "PreconditionFailed")
	case expectedDigest != "" && expectedDigest != base64.StdEncoding.EncodeToString(digest[:]):
		writeError(writer, http.StatusBadRequest, "BadDigest")
	default:
		s.objects[key], s.modifyTimes[key] = body, time.Now().UTC()
		writer.Header().Set("ETag", `"opaque"`)
	}
}

func (s *Server) deleteObject(writer http.ResponseWriter, key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.objects, key)
	writer.WriteHeader(http.StatusNoContent)
}

func (s *Server) getObject(writer http.ResponseWriter, request *http.Request, key string) {
	s.mutex.Lock()
	data, exists := s.objects[key]
	s.mutex.Unlock()
	var offset int
	_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d", &offset) // Negative for a suffix, 0 without a range.
	switch {
	case !exists:
		writeError(writer, http.StatusNotFound, "NoSuchKey")
	case offset >= len(data):
		writeError(writer, http.StatusRequestedRangeNotSatisfiable, "InvalidRange")
	default:
		writer.Header().Set("ETag", `"opaque"`)
		http.ServeContent(writer, request, "", s.getModifyTime(key), bytes.NewReader(data))
	}
}

func (s *Server) listObjects(writer http.ResponseWriter, query url.Values) {
	type entry struct {
		Key          string
		Size         int
		LastModified time.Time
	}
	var result struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		IsTruncated           bool
		NextContinuationToken string
		Contents              []entry
	}
	maxKeys, _ := strconv.Atoi(query.Get("max-keys"))
	startAfter := cmp.Or(query.Get("continuation-token"), query.Get("start-after"))
	objects := s.CopyObjects()
	maps.DeleteFunc(objects, func(key string, _ []byte) bool {
		return key <= startAfter || !strings.HasPrefix(key, query.Get("prefix"))
	})
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		if len(result.Contents) == maxKeys {
			result.IsTruncated = true
			break
		}
		result.Contents = append(result.Contents, entry{key, len(objects[key]), s.getModifyTime(key)})
		result.NextContinuationToken = key
	}
	_ = xml.NewEncoder(writer).Encode(result)
}
