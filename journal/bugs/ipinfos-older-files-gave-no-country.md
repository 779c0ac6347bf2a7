# IPinfo's older files gave no country

**Found by** a model that tested release 0.6, with a file that it made to that layout.

They have the code as the text `country`, and only `country.iso_code` and `country_code` were read. That field is now read last. The test is `a_country_is_read_where_its_code_is_the_whole_field`. No real file was at hand.
