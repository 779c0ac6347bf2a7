# `with_annex` gave an expired list

Found by a model that tested the client and its libraries on real processes.

## How it showed

Seven periods into an outage an app got the whole list as a verified document.

## Cause

It read the field, and not the method that checks the age.

## Fix

The age is checked before and after the request.

## Test

`an_expired_list_is_not_given_with_its_annex`.
