# One slow etcd member stalled the jobs (N45)

**Found by** an independent test of membership changes and recovery.

**Symptom.** With one of three members answering 0.65 s late, a backup was still preparing after 60 s, with no message.

**Cause.** A node left a member only after a failure. With responses slower than 0.53 s, the leader's term of 2 s lapsed before each renewal.

**Fix.** After a response that took more than 0.4 s, the node prefers the next member.

**Test.** `ScriptedEtcdTest.RequestsLeaveASlowMember`.

**A regression** was found by an independent test of this fix. With one silent member and slow commits, every second request went back to the silent
one. The node now remembers a slow member for 10 s and a silent one for 5 minutes (`RequestsDoNotReturnFromASlowMemberToOneThatHasFailed`).

After an outage every member counted as silent, so the first response now clears that (`RequestsLeaveASlowMemberAfterAnOutageOfAll`).

**Limit.** The term still lapses if every member is that slow.
