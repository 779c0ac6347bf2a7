# A forged wait kept an agent away for 24 periods

A model that tested release 0.6 found it by reading.

- **How it showed.** Three replies of 429 with a long `Retry-After` ended all uploads for a day of hourly lists.
- **Cause.** The wait isn't signed, and was capped only at 24 periods.
- **Fix.** The first wait is at most a minute, and that bound doubles up to one period. So a forger gains about as much time as it spends.
- **Test.** `it_stays_away_for_as_long_as_an_honest_authority_asks_and_at_most_until_the_next_list`.
- **Cost.** A relay that waits for its budget asks once in each period, and about six more times in its first hour.
