# A question is a place in a line
