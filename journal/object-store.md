# The object store's interface and envelope

Uploads, tiering and restores need immutable objects in S3 or a directory, and a format that is compressed, encrypted and readable by range.
`internal/storage/objectstore` provides both. [backup.md](backup.md) describes its caller, and [the last section](#what-the-wiring-must-do) lists that caller's duties.
It has run against SeaweedFS 4.18 over HTTP, an in-memory server and a directory, but not against AWS or over TLS.

## The interface

One client holds validation, retries, counts and the resolution of conflicts. The two backends make single requests. Every failure is a
definite answer or `ErrUnknown`.

| Question | Chosen | Lost, and why |
|---|---|---|
| Stat | A GET of the first byte. Only the code `NoSuchKey` means absent | HEAD: its 404 has no body, so a missing bucket or a load balancer without a route looks like a missing object |
| The cause of `ErrUnknown` | Only six listed causes match `errors.Is` | Wrapping it: a lost response then matches `io.EOF`, which a reader takes for the end of its data |
| Retries | One loop in the client: 5 attempts, each limited to 10 s [without progress](bug-bucket-8-slow-link.md) | The SDK's, which end before the response body is read and do not repeat a 409 |
| A 412 | Read the object and compare all bytes | The ETag, which is no MD5 under SSE-KMS; a hash in the metadata, which says nothing about the stored bytes |
| Upload | One PUT of at most 5 GiB, from a source that can be read again | Multipart: at least three requests, and abandoned parts that no listing of objects shows |
| Damage on the way up | `Content-MD5` | The SDK's CRC32, which SeaweedFS 4.18 does not check |
| Redirects | Errors | Following them: `net/http` turns a PUT into a GET, and a login page then acknowledges the upload |
| Names | Components of `0-9a-z_` | `.` and `-` sort before `/`, where SeaweedFS lists in the wrong order. Capitals collide on some file systems |
| Listing | A directory and an opaque token | Any prefix and any start key: see below |
| Creation in a directory | Write, sync, hard link, sync every ancestor | A rename replaces an object. A lock file blocks every process while one is paused |

Objects lie at `objects/NAME` below the prefix or directory. So an empty mount point is `ErrNoStore` and not an empty store, and one store cannot
lie inside another's listing. A process that finds a file already there syncs its ancestors too, because its creator may have died before that.

The identity is the text object `identity`: a version line, 16 random bytes and a hash. The probe makes about 20 requests, which include a race of
three creations.

### What SeaweedFS showed

- **The first interface lost objects in listings.** It took any prefix and any `StartAfter`, and passed against the in-memory server. SeaweedFS
  listed 5 of 9 objects for the prefix `a` in small pages, and reported the listing as complete: after a page that ends in `a/`, it omits `a0` and `ab`.
  A `StartAfter` that names a directory skips its content. No client can detect an omission, so the interface no longer permits either request.
- A PUT to a missing bucket is taken for a request to create it, and gives 403 without that permission. `CreateIdentity` reads first, and so reports `ErrNoStore`.
- A race for one name takes 2 s. The first requests after the server's start stalled for 19 s, although one PUT had succeeded. The cause is not known.

## The envelope

Integers are little-endian, and hashes are XXH3-64. An object is a header, one or more content blocks, an index block and a footer.

| Header byte | Field | |
|---|---|---|
| 0 | `weir-obj` | |
| 8 | Version, u16 | 1. Later versions keep the magic, this field and the hash where they are |
| 10 | Protection, u16 | 1 checksums, 2 AES-256-GCM |
| 12 | `blockBytes`, u32 | The content of each block but the last; 1 KiB to 4 MiB |
| 16 | Key ID, u64 | The first 8 bytes of HKDF-SHA256 of the key, with the info `weir key ID` |
| 24 | Hash of the name | |
| 32 | Salt, 24 bytes | Random |
| 56 | Hash of bytes 0 to 56 | |

| Block byte | Field | |
|---|---|---|
| 0 | The salt's first 8 bytes | |
| 8 | Block number, u32 | The index block follows the last content block |
| 12 | Payload size, u32 | Lets a tool walk an object that has lost its index |
| 16 | Kind, u32 | 1 raw, 2 one zstd frame, 3 index, 4 [packed frames](../docs/storage-format.md#packed-frames) |
| 20 | Low 32 bits of the hash of bytes 0 to 20 | |
| 24 | Payload, then a tag of 16 bytes | |

The index's payload is the content's size (u64) and the stored size of each content block (u32), for at most 262,144 blocks. The footer has 88 bytes:
a copy of the header, the number of content blocks (u64), a hash of both, and `weir-end`. So one GET of the last 8 KiB opens an object of 2,000 blocks.

The object's key is HKDF-SHA256 of the keyring's key and the salt, with the header and the name as info. The nonce is the block number (u32) and 8 zero
bytes, and the block's first 24 bytes are the associated data. In plaintext the tag is the big-endian XXH3-128 of those bytes and the payload, seeded with
the hash of the header and the name. The other hashes add no security: they tell damage from a wrong key, block or object, which a failed tag cannot.

A block that does not shrink is stored raw, so an object exceeds its content by at most 44 bytes per block plus 200. A block decompresses into a buffer of
the size that the authenticated index gives, and nowhere else.

| Option that lost | Why |
|---|---|
| The streaming AEAD of Tink, sio or age over one zstd stream | Their segments have a fixed size, so compressed blocks need a second layer of offsets, and every failure is the same error. Go's `crypto/cipher` and `crypto/hkdf` add no module |
| One key with random nonces | GCM permits 2³² of them, which is 281 TB in blocks of 64 KiB |
| A wrapped data key in each object | Its gain is rewrapping, which immutable objects exclude |
| A salt derived from the name, so that a retry has the same bytes | Other content under that name would reuse nonces. `Upload` compares decoded content instead |
| A shared zstd encoder and decoder | Built first. They hold channels, which belong to the `synctest` bubble that first uses them |

### Measurements

`go test -run '^$' -bench . -benchtime 4x ./internal/storage/objectstore/envelope`, on one core of an AMD EPYC with Go 1.26.8, a load average near 40 and
0.2% steal. CPU times are the range of three runs, with encryption, and without HTTP, TLS and MD5. The 32 MiB of payments are synthetic: 486 bytes each, with three
random IDs. The framed columns add a model of a frame's header and a UUID as idempotency key, and are relative to the framed size.

| Block | Stored, JSON alone | 10 records per frame | 1 record per frame | Write, CPU s/GB | Read, CPU s/GB |
|---|---|---|---|---|---|
| 4 KiB | 27.6% | 29.8% | 38.3% | 5.4–6.0 | 2.6–3.2 |
| 16 KiB | 19.3% | 21.1% | 29.0% | 3.3–3.5 | 1.5–1.6 |
| **64 KiB** | **16.8%** | **18.5%** | **26.3%** | **2.7–3.5** | **1.1–1.7** |
| 256 KiB | 16.3% | 17.9% | 25.7% | 3.1–3.7 | 1.3–1.4 |
| 1 MiB | 16.2% | 17.8% | 25.5% | 3.5–3.7 | 1.0–1.5 |
| 4 MiB | 16.1% | 17.7% | 25.5% | 3.4–3.6 | 1.3–1.6 |

The first guess was 256 KiB. It saves 3% of the bucket, and makes a point read four times as large. Plaintext costs 2.3–2.7 s/GB to write and 1.4–2.0 to read,
so encryption is near the noise. At 40 MB/s, writing takes 0.11 to 0.14 of a core.

**With one keyed record per frame, payments at first missed the target of a quarter:** 26.3% of the framed size is about a third of the JSON. No level of zstd helps, because
the frame's three hashes and its key are random:

| Level, at 64 KiB and 1 record per frame | Stored | Write, CPU s/GB |
|---|---|---|
| **Fastest** | 26.3% | 3.4–4.6 |
| Default | 26.7% | 6.5–7.9 |
| Better | 26.1% | 17–25 |

So a block now omits what it can recompute, and compresses numbers, key hashes and bodies separately. It finds the frames by their checksums, so offsets in an object's content stay as they were, and no reader
above the envelope changed. An encoding of whole ranges would have needed its own index. With real frames, on a loaded machine, in three alternating runs:

| 64 KiB, relative to the JSON | Stored | Write, CPU s/GB | Read, CPU s/GB |
|---|---|---|---|
| 1 record per frame, before | 32.5% | 4.6–5.4 | 1.7–2.1 |
| **Packed** | **22.6%** | 3.4–4.9 | 2.6–3.2 |
| 10 records per frame, before | 19.1% | 4.0–4.5 | 1.9–2.3 |
| Packed | 17.9% | 5.1–5.4 | 2.2–2.5 |

A read of 128 MiB from memory with 50 ms added to each request, on two cores, including `Open` and the doubling of the read-ahead:

| Requests of 4 MiB ahead | 1 | 4 | **8** | 16 |
|---|---|---|---|---|
| MB/s | 125–130 | 228–240 | 284–300 | 296–376 |

An object of 32 MiB gave only about 140 MB/s (in blocks of 256 KiB), because it takes four round trips.

## Tests

Package `storetest` runs one conformance suite against both backends, and a proxy injects 409, 429, 500, 503, lost requests and responses, hangs, truncation and
flipped bits. `test/acceptance/objectstore` repeats both against SeaweedFS. The directory gets a power loss before every operation, and four racing processes.
Every byte of an envelope is flipped, and it is truncated at every length. Each of 26 mutations, such as a dropped sync, condition or name binding, failed a test.

## What the wiring must do

**Start**

- Load the credentials and region. The package takes an `aws.CredentialsProvider`, and does not depend on the SDK's `config` module, whose default chain can query a
  metadata address. Handle `--object-store none` before `ParseLocation`.
- Use `Access=Create` and `CreateIdentity` only while the catalog records no identity, and `ReadWrite` with `ReadIdentity` afterwards. Open a restore's source `ReadOnly`.
- Run `Probe` in the background, and upload and evict nothing before it has passed. Delete old objects below `probe/`.
- Define the key file, and check a node's key against the cluster's key ID before its first upload. Give every node a new key before any node makes it current.
- Add the envelope's and the identity's versions to `docs/formats.md`.

**Upload**

- Put the cluster, node, epoch and sequence into each name, in fixed-width hexadecimal. Never reuse a name, because a delayed DELETE can still arrive. No name may be a
  directory of another.
- Give `Upload` a spool, in memory for small objects. Charge it and the source's reads to the memory budget and the disk scheduler, and likewise the compression's CPU time.
- Repeat an upload after `ErrUnknown`. If the existing object is damaged, take a new name.

**Eviction and deletion**

- A copy of a store has the same identity. So before an eviction, call `ReadIdentity` and `Object.Compare` with the local bytes; `Stat` proves too little.
- Confirm an `ErrNotFound` with `ReadIdentity` before reporting a loss. Never delete because a listing lacks something.
- A directory store keeps empty directories, reads a whole directory for each page, and removes abandoned temporary files only in `Open`. Keep directories few and below some
  10,000 entries. Its operations cannot be interrupted, so a hung mount must not block anything else.

**Read**

- Repeat a read once after an envelope error, since the bytes may have changed in transit. Cache each `Object`.
- Budget 36 MiB per `Reader` with the defaults, and up to as much again for stored bytes in progress. To reach 200 MB/s over small objects, open the next ones ahead.
- `Counts` omits a GET that `net/http` repeats by itself because a reused connection had closed.
