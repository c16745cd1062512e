# Automatic moves
