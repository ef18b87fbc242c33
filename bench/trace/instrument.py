import re
def p(f,*pairs):
    s=open(f).read()
    for a,b in zip(pairs[::2],pairs[1::2]):
        if a not in s: print("MISSING",f,a)
        s=s.replace(a,b.replace('@',a),1)
    if 'tr.' in ''.join(pairs[1::2]) and 'internal/tr"' not in s: s=re.sub(r'(?m)^(package \w+)$',r'\1\nimport "github.com/saltmarsh/weir/internal/tr"',s,1)
    open(f,'w').write(s)
p('internal/bench/workload.go','binary.LittleEndian.PutUint64(value, w.runID)','copy(value,"WEIRTRAC")')
p('internal/bench/appends.go','\trecord := &request.records[0]','tr.At(0,tr.Num(number),r.startTime.Add(dueTime));tr.Ev(1,tr.Num(number))\n@','\tlatency := time.Since','tr.Ev(15,tr.Num(a.number))\n@')
p('client/session.go','\tended   bool','@\nkeys []uint32','\ts.encoder.addAppend(','if k:=tr.Key(sent.pending.batch.Records[0].Value);k!=0{s.keys=append(s.keys,k)}\n@','\t\tbatches = s.encoder.swapBatches(batches)','tr.All(2,s.keys);s.keys=s.keys[:0]\n@')
p('internal/replica/host.go','\tOwner  any','@\nKey uint32')
p('internal/node/append.go','Owner: owner, ID: request.RequestID,','Key: tr.Key(data), @','\t\tproposals = append(proposals, proposal{','tr.Ev(3,tr.Key(data))\n@','\towner := token.Owner.(*submission)','tr.Ev(13,token.Key)\n@')
p('internal/node/dispatch.go','\t\t\t\tr.Propose(','tr.Ev(4,p.token.Key)\n@','\t\t\t\tr.Step(','for _,e:=range input.message.Entries{tr.Ev(7,tr.Key(e.Data))}\n@')
p('internal/node/peers.go','\t\thasMessages[h','for _,e:=range messages[i].Entries{tr.Ev(6,tr.Key(e.Data))}\n@')
p('internal/transport/outbox.go','\tbuffer []byte','@\nkeys []uint32','\tframe.buffer = raft.AppendMessage','for _,e:=range message.Entries{if k:=tr.Key(e.Data);k!=0{frame.keys=append(frame.keys,k)}}\n@','\t\tsealFrame(frame.buffer)','tr.All(5,frame.keys);frame.keys=frame.keys[:0]\n@')
p('internal/wal/writer.go','\tframe := w.encodeFrame(','var keys []uint32;for _,b:=range batches{for _,e:=range b.entries{if k:=tr.Key(e.Data);k!=0{keys=append(keys,k)}}};tr.All(8,keys)\n@','\tif err := w.active.file.Sync()','tr.All(9,keys)\n@','\tw.end = address{header.sequence, uint32(header.computeEnd())}','tr.All(10,keys)\n@')

p('internal/transport/connection.go','\tc := &connection{Conn: socket','socket=tr.Wrap(socket)\n@','syscall.Write(','tr.Write(')
p('internal/server/socket_reader.go','count, err := syscall.Read(','count, err := tr.ReadSpin(')
p('internal/server/connection_limiter.go','{Conn: socket,','{Conn: tr.Wrap(socket),')
p('client/session.go','s.socket.Store(socket.(*net.TCPConn))','@\nsocket=tr.Wrap(socket)','\t\tnextSendTime = min(','interval=tr.KD(3,c.config.batchInterval)\n@')
p('internal/node/loop.go','if isWriting && !hasWritten','if tr.K(1)==0 && isWriting && !hasWritten')
p('internal/pace/pace.go','(dueTime + Tick - 1).Truncate(Tick)','(dueTime + tr.KD(2,Tick) - 1).Truncate(tr.KD(2,Tick))')
p('internal/node/node.go','\t\tn.loop.runInline()','if tr.K(6)==2{n.loop.wake();return}\n@\nif tr.K(6)==1{runtime.Gosched()}','"os"','"os";"runtime"')
p('internal/replica/apply.go','(now + applyDelay)','(now + tr.KD(13,applyDelay))')
p('internal/node/append.go','\tn.loop.runInline()\n}','\tif tr.K(7)==0||!n.loop.isIterationNear.Load(){n.loop.runInline()}\n}')
p('internal/node/loop.go','\t\tl.flushDeadline = min(l.flushDeadline, l.now+maxMessageDelay)','\t\tl.flushDeadline = min(l.flushDeadline, l.now+maxMessageDelay)\nif tr.K(12)!=0&&l.now-l.flushedAt>tr.KD(12,0){l.flushDeadline=l.now}','\t\tl.flushDeadline, l.pacingDeadline = replica.NoDeadline, out','l.flushedAt=l.now\n@','\ttimerDeadline time.Duration','@\nflushedAt time.Duration',
 '\tout.completions.flush()\n}\n\nfunc (l *eventLoop) flushMessages','\tif tr.K(8)==0||!isWriting||hasWritten{out.completions.flush()}\n}\n\nfunc (l *eventLoop) flushMessages')
