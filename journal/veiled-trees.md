# Veiled trees
