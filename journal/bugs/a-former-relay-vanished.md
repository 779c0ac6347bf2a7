# A former relay vanished

## The problem

The index had one row for each former relay. If a relay returned and left again in lists that were then passed over, its true row had been overwritten, and queries no longer knew it. A test showed that.

## The fix

Each shelf now has its own rows, as it has its own changes, and a query takes the newest shelf's. Making one shelf again then touches no other, and the two rules that compared periods are gone.
Rows whose ids start with one byte share a value, so a search reads 256 values for each shelf.

## Figures

These are all pages of a search among 510,000 made-up former relays on 18 shelves. Old and new ran in turn three times, on four cores of a busy machine. Each figure is the range of the three medians of 21.

| Search, ms | A key for each row | Shared values |
|---|---|---|
| Address | 181 to 212 | 87 to 150 |
| Nickname | 173 to 201 | 114 to 148 |
| Contact, with no match | 205 to 236 | 148 to 188 |
| Contact, with 2,013 matches | 238 to 261 | 136 to 225 |

I had guessed that stepping through the database was nearly all of the time. It was about a third. A profile then put 40% in decoding rows.

Finding a text's first letter with `memchr` gained nothing by itself. So a search for text now looks through a row's bytes that way, and decodes only those that may match. These are three later turns, as noisy as the first:

| Search, ms | A key for each row | Shared values | And bytes first |
|---|---|---|---|
| Address, which this doesn't change | 156 to 186 | 95 to 121 | 89 to 102 |
| Nickname | 157 to 176 | 93 to 118 | 76 to 79 |
| Contact, with no match | 193 to 216 | 127 to 174 | 77 to 120 |
| Contact, with 2,013 matches | 214 to 243 | 138 to 191 | 91 to 133 |

All six pages together take about 100 ms, and 199 at worst, so the target isn't met for sure. The year of lists wasn't timed again. Its worst of 1.3 s is probably a large family's many pages of histories, which this doesn't shorten.
