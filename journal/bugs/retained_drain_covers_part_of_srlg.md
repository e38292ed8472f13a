# retained_drain_covers_part_of_srlg
Status: open
- **Found by:** `pomona sim explore`, in the seeds 58203660 and 58212474. Both pass at `f9383c67`. One of the 3,000 seeds from 71000000 has it too.
- **Symptom:** One router lists an SRLG's drain, while other links of that SRLG in its partition are in service.
- **Cause:** By reading and the first seed: since [srlg_drain_lapses_on_joined_link](srlg_drain_lapses_on_joined_link.md), a router keeps an adopted drain while its advertisers are unreachable, but does not advertise it.
  A router that has saved no advertiser, or has cleared the drain, ends it. In 0.3.0, all of them did.
- **Next step:** Advertise a retained drain in a form that others adopt but do not save.
- **Test:** `tests/known_issues/scripts/retained_drain_covers_part_of_srlg.py`.
