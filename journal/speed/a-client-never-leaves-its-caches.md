# A client never leaves its caches
