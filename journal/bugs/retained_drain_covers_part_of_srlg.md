# retained_drain_covers_part_of_srlg
Status: fixed
- **Found by:** `pomona sim explore`, in the seeds 58203660 and 58212474. Both pass at `f9383c67`. One of the 3,000 seeds from 71000000 has it too.
- **Symptom:** One router lists an SRLG's drain, while other links of that SRLG in its partition are in service.
- **Cause:** Since [srlg_drain_lapses_on_joined_link](srlg_drain_lapses_on_joined_link.md), a router kept an adopted drain while its advertisers were unreachable, but did not advertise it.
  A router that had saved no advertiser, or had cleared the drain, ended it. In 0.3.0, all of them did.
- **Fix:** The record lists a retained drain under a second ID. Other routers adopt it, but neither save nor repeat it, so routers that retain it cannot keep each other drained after an `undrain`.
  As with a saved drain, the SRLG stays drained until every router that lists it has cleared it.
- **Cost:** 8 bytes of the record while a drain is retained, and up to two more records from such a router for an `undrain`. Routers of 0.3.0 ignore the ID.
- **Test:** `JoinedSrlg.RetainedDrainCoversALinkThatJoinsLaterAndEndsWithTheUndrain`. The two seeds pass, and so do 70006504 and 70009342, which failed in the same way.
