# A search of many words shut the health page

At 50,000 relays, a search of one word took 0.03 to 0.4 s on a busy machine, whatever the number of results. One that repeated `e` 60 times took 1.8 s, and the next visitor got 503. Each word that matches is held against every entry.

Dropping repeated words would leave the many parts of a common nickname. An entry has only a nickname, an id, a key and two addresses, so a search of more than eight words now matches only as a whole key.
